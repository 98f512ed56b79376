package io.surety.control.catalog;

import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/** Looks entries up in the map's lists, which every step of every task does. */
final class Sorted {
    private Sorted() {}

    static <T> Optional<T> find(List<T> rising, ToLongFunction<T> keyOf, long key) {
        int low = 0;
        for (int high = rising.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (keyOf.applyAsLong(rising.get(middle)) < key) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low < rising.size() && keyOf.applyAsLong(rising.get(low)) == key
                ? Optional.of(rising.get(low))
                : Optional.empty();
    }
}
