package io.surety.simulation.formats;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import io.surety.operators.counts.WideSum;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes values of any type that is plain data. The same seed and the same shape of type give the same value. */
final class Values {
    private static final int ATTEMPTS = 300;
    private static final int DEEPEST = 14;

    /** No value of some type can be made. Teach {@link #special} one. */
    static final class Unmade extends RuntimeException {
        private static final long serialVersionUID = 1;

        Unmade(String why) {
            super(why, null, false, false);
        }
    }

    /** Its sequence is fixed by its specification. */
    private final Random random;

    Values(long seed) {
        random = new Random(seed);
    }

    Object of(Type type) {
        return make(type, Map.of(), 0);
    }

    private Object make(Type type, Map<Type, Type> bound, int depth) {
        if (depth > 2 * DEEPEST) {
            throw new Unmade(type + " holds itself");
        }
        if (type instanceof TypeVariable<?>) {
            return make(bound.getOrDefault(type, Object.class), bound, depth);
        }
        Class<?> raw = (Class<?>) (type instanceof ParameterizedType generic ? generic.getRawType() : type);
        Type[] arguments = type instanceof ParameterizedType generic ? generic.getActualTypeArguments() : new Type[0];
        Object special = special(raw);
        if (special != null) {
            return special;
        } else if (raw.isEnum()) {
            return pick(raw.getEnumConstants());
        } else if (raw.isArray()) {
            Object array = Array.newInstance(raw.getComponentType(), count(depth));
            for (int index = 0; index < Array.getLength(array); index++) {
                Array.set(array, index, make(raw.getComponentType(), bound, depth + 1));
            }
            return array;
        } else if (raw == Optional.class) {
            return several(arguments[0], bound, depth).stream().findFirst();
        } else if (raw == List.class) {
            return several(arguments[0], bound, depth);
        } else if (Set.class.isAssignableFrom(raw)) {
            return new TreeSet<>(several(arguments[0], bound, depth));
        } else if (raw == Map.class || raw == SortedMap.class) {
            SortedMap<Object, Object> map = new TreeMap<>();
            several(arguments[0], bound, depth).forEach(key -> map.put(key, make(arguments[1], bound, depth + 1)));
            return map;
        } else if (raw.isRecord()) {
            Map<Type, Type> inner = new HashMap<>(bound);
            for (int index = 0; index < arguments.length; index++) {
                inner.put(raw.getTypeParameters()[index], bound.getOrDefault(arguments[index], arguments[index]));
            }
            return record(raw, inner, depth);
        } else if (raw.isSealed()) {
            return make(pick(raw.getPermittedSubclasses()), bound, depth + 1);
        } else if (raw.isAnnotationPresent(JsonSubTypes.class)) {
            return make(pick(raw.getAnnotation(JsonSubTypes.class).value()).value(), bound, depth + 1);
        }
        return opaque(raw, bound, depth);
    }

    /** A class is read from bytes that happen to suit it, or else made by its longest constructor. */
    private Object opaque(Class<?> type, Map<Type, Type> bound, int depth) {
        Function<byte[], Object> reader = Forms.readerOf(type);
        for (int attempt = 0; reader != null && attempt < ATTEMPTS; attempt++) {
            byte[] bytes = new byte[64];
            for (int at = 0; at < bytes.length; at++) {
                bytes[at] = (byte) random.nextInt(4);
            }
            try {
                return reader.apply(bytes);
            } catch (IllegalArgumentException _) {
                // Other bytes may do.
            }
        }
        Constructor<?> longest = Stream.of(type.getDeclaredConstructors())
                .filter(_ -> type.getName().startsWith("io.surety."))
                .max(Comparator.<Constructor<?>>comparingInt(Constructor::getParameterCount)
                        .thenComparing(Constructor::toString))
                .orElseThrow(() -> new Unmade(type.getName() + " is not plain data"));
        return construct(longest, longest.getAnnotatedParameterTypes(), bound, depth);
    }

    private @Nullable Object special(Class<?> type) {
        if (type == boolean.class || type == Boolean.class) {
            return random.nextBoolean();
        } else if (type == byte.class) {
            return (byte) random.nextInt(256);
        } else if (type == int.class || type == Integer.class) {
            return number();
        } else if (type == long.class || type == Long.class) {
            return (long) number();
        } else if (type == double.class || type == Double.class) {
            return number() / 8.0;
        } else if (type == String.class) {
            // A backup's files have paths of that form.
            return (random.nextInt(8) == 0 ? "feeds/t" : "t") + number();
        } else if (type == BigDecimal.class) {
            return BigDecimal.valueOf(number(), 2);
        } else if (type == BigInteger.class) {
            return BigInteger.valueOf(number());
        } else if (type == BitSet.class) {
            return BitSet.valueOf(new long[] {number()});
        } else if (type == WideSum.class) {
            WideSum sum = new WideSum();
            sum.addProduct(random.nextLong(), number());
            return sum;
        } else if (type == LongList.class) {
            return LongArrayList.of(number(), 1_000 + number());
        }
        return null;
    }

    /** Small ones suit the records that check their fields, and larger ones tell a varint from a byte. */
    private int number() {
        return random.nextInt(random.nextBoolean() ? 4 : 400);
    }

    private int count(int depth) {
        return depth >= DEEPEST ? 0 : random.nextInt(depth < 4 ? 3 : 2);
    }

    private <T> T pick(T[] choices) {
        return choices[random.nextInt(choices.length)];
    }

    private List<Object> several(Type type, Map<Type, Type> bound, int depth) {
        List<Object> values = new ArrayList<>();
        for (int left = count(depth); left > 0; left--) {
            values.add(make(type, bound, depth + 1));
        }
        return values;
    }

    private Object record(Class<?> type, Map<Type, Type> bound, int depth) {
        RecordComponent[] fields = type.getRecordComponents();
        try {
            return construct(
                    type.getDeclaredConstructor(
                            Stream.of(fields).map(RecordComponent::getType).toArray(Class<?>[]::new)),
                    Stream.of(fields).map(RecordComponent::getAnnotatedType).toArray(AnnotatedType[]::new),
                    bound,
                    depth);
        } catch (NoSuchMethodException e) {
            throw new LinkageError("cannot make " + type, e);
        }
    }

    private Object construct(Constructor<?> constructor, AnnotatedType[] fields, Map<Type, Type> bound, int depth) {
        Class<?> type = constructor.getDeclaringClass();
        Throwable refusal = null;
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            Object[] values = new Object[fields.length];
            for (int index = 0; index < fields.length; index++) {
                boolean absent = fields[index].isAnnotationPresent(Nullable.class)
                        && (depth >= DEEPEST || random.nextInt(3) == 0);
                values[index] = absent ? null : make(fields[index].getType(), bound, depth + 1);
            }
            try {
                constructor.setAccessible(true);
                return constructor.newInstance(values);
            } catch (InvocationTargetException refused) {
                refusal = refused.getCause();
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("cannot make " + type, e);
            }
        }
        throw new Unmade(type.getName() + " refuses all: " + refusal);
    }
}
