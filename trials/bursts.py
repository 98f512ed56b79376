"""The longest force of a log, in ms, beside each kind of bulk work on 2.5 GB."""
import os, threading, time, tempfile
d = tempfile.mkdtemp(); piece = os.urandom(8 << 20); worst = 0; paths = [f'{d}/{i}' for i in range(12)]
def log():
    global worst
    f = os.open(d + '/log', os.O_CREAT | os.O_WRONLY)
    while True:
        t = time.time(); os.write(f, piece[:400_000]); os.fdatasync(f); worst = max(worst, time.time() - t); time.sleep(0.02)
threading.Thread(target=log, daemon=True).start()
def write(force):
    for p in paths:
        with open(p, 'wb', 0) as f:
            for _ in range(26):
                f.write(piece)
                if force: os.fdatasync(f.fileno()); time.sleep(0.02)
def evict():
    for p in paths:
        with open(p) as f: os.posix_fadvise(f.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
read = lambda: [len(open(p, 'rb').read()) for p in paths]
delete = lambda: [os.unlink(p) for p in paths]
for _ in range(3):
    for name, work in (('hoard', lambda: write(False)), ('evict', evict), ('read', read), ('delete', delete), ('paced', lambda: write(True)), ('evict', evict), ('delete', delete)):
        worst = 0; t = time.time(); work(); t = time.time() - t; time.sleep(2); print(f'{name} {t:.1f}s {worst * 1000:.0f},', end=' ')
    print(flush=True)
os.unlink(d + '/log')
