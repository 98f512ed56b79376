# build.sh OTHER_CHECKOUT: builds and trains this checkout, and the other one with the cure of 342e9ef3 taken out.
set -e
f=$1/cluster/src/main/java/io/surety/cluster/partition/VertexSupply.java
sed -i 's/? DUE_MS$/? services.control().patienceMs(streamId, slide, Math.abs(DUE_MS))/' "$f"; grep -q 'abs(DUE_MS)' "$f"
./surety --help >/dev/null
taskset -c 0-15 ./surety train & mine=$!
cd "$1"; taskset -c 16-31 ./surety --help >/dev/null; wait $mine; taskset -c 0-15 ./surety train
