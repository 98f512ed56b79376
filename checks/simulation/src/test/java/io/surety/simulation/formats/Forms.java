package io.surety.simulation.formats;

import io.surety.backup.Step;
import io.surety.consensus.model.Message;
import io.surety.consensus.model.MessageCodec;
import io.surety.mesh.Codec;
import io.surety.mesh.Method;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds every form that the nodes' code can write, so that a new one cannot be overlooked. */
final class Forms {
    private static final Path ROOT = Path.of("../..");
    private static final Pattern SOURCE = Pattern.compile(".*/src/main/java/(.*)\\.java");
    private static final Pattern VERSION =
            Pattern.compile("static final int ((?:[A-Z_]*_)?(?:VERSION|FORMAT)) = (\\d+);");

    /** It has no reader if its bytes mean something only within another form's. */
    record Form(
            Type type,
            Function<Object, byte[]> writer,
            @Nullable Function<byte[], Object> reader) {}

    /** Their readers begin after a tag, or follow the client protocol's own versions. */
    private static final Set<String> UNREAD = Set.of("ingest.log.Command.GrantKeys", "protocol.wire.Frame");

    final SortedMap<String, Form> byName = new TreeMap<>();
    final SortedMap<String, String> versions = new TreeMap<>();

    Forms() throws IOException, ReflectiveOperationException {
        for (Path source : sourcesIn("base/protocol", "engine", "cluster")) {
            Matcher name = SOURCE.matcher(source.toString());
            if (name.matches() && Files.readString(source).matches("(?s).*\\b(Codec|Method|Step|ByteWriter)\\b.*")) {
                search(Class.forName(name.group(1).replace('/', '.')));
            }
        }
        for (Class<?> kind : Message.class.getPermittedSubclasses()) {
            add(
                    "type " + titleOf(kind),
                    kind,
                    new Codec<Message>((out, message) -> MessageCodec.write(message, out), MessageCodec::read));
        }
        for (Path source : sourcesIn("base", "engine", "cluster", "ports/server")) {
            String owner = source.getFileName().toString().replace(".java", "");
            VERSION.matcher(Files.readString(source))
                    .results()
                    .forEach(found -> versions.put("version " + owner + "." + found.group(1), found.group(2)));
        }
    }

    private static List<Path> sourcesIn(String... folders) throws IOException {
        List<Path> sources = new ArrayList<>();
        for (String folder : folders) {
            try (Stream<Path> files = Files.walk(ROOT.resolve(folder))) {
                files.filter(file -> SOURCE.matcher(file.toString()).matches())
                        .sorted()
                        .forEach(sources::add);
            }
        }
        return sources;
    }

    private void search(Class<?> type) throws ReflectiveOperationException {
        for (Field field : type.getDeclaredFields()) {
            if (Modifier.isStatic(field.getModifiers())
                    && field.getGenericType() instanceof ParameterizedType generic) {
                field.setAccessible(true);
                Type[] of = generic.getActualTypeArguments();
                switch (field.get(null)) {
                    case Method<?, ?> call -> addCall("call " + call.name(), of, call.request(), call.reply());
                    case Step<?, ?> step -> addCall("step " + step.name(), of, step.request(), step.reply());
                    case Codec<?> codec -> add("codec " + titleOf(type) + "." + field.getName(), of[0], codec);
                    case null, default -> {}
                }
            }
        }
        if (type.isRecord()) {
            addIfItWritesItself(type);
        }
        for (Class<?> inner : type.getDeclaredClasses()) {
            search(inner);
        }
    }

    private void addCall(String name, Type[] of, Codec<?> request, Codec<?> reply) {
        add(name + " request", of[0], request);
        add(name + " reply", of[1], reply);
    }

    @SuppressWarnings("unchecked") // The codec was declared to be of that type.
    private void add(String name, Type type, Codec<?> declared) {
        Codec<Object> codec = (Codec<Object>) declared;
        put(name, new Form(type, codec::encode, codec::decode));
    }

    private void addIfItWritesItself(Class<?> type) {
        for (java.lang.reflect.Method method : type.getDeclaredMethods()) {
            List<Class<?>> parameters = List.of(method.getParameterTypes());
            boolean writes = method.getName().equals("write") && parameters.equals(List.of(ByteWriter.class));
            boolean encodes = method.getName().equals("encode") && method.getReturnType() == byte[].class;
            if (Modifier.isStatic(method.getModifiers()) || method.isBridge()) {
                continue;
            }
            if (writes) {
                put(
                        "type " + titleOf(type),
                        new Form(
                                type,
                                value -> {
                                    ByteWriter out = new ByteWriter();
                                    var _ = invoke(method, value, out);
                                    return out.toBytes();
                                },
                                readerOf(type)));
            } else if (encodes && (parameters.isEmpty() || parameters.equals(List.of(int.class)))) {
                Object[] sizeHint = parameters.isEmpty() ? new Object[0] : new Object[] {0};
                put(
                        "encoded " + titleOf(type),
                        new Form(
                                type,
                                value -> (byte[]) invoke(method, value, sizeHint),
                                readerOf(type, "decode", byte[].class, bytes -> bytes)));
            }
        }
    }

    static @Nullable Function<byte[], Object> readerOf(Class<?> type) {
        return readerOf(type, "read", ByteReader.class, ByteReader::new);
    }

    private static <S> @Nullable Function<byte[], Object> readerOf(
            Class<?> type, String name, Class<S> source, Function<byte[], S> open) {
        return Stream.of(type.getDeclaredMethods())
                .filter(_ -> !UNREAD.contains(titleOf(type)))
                .filter(method -> method.getName().equals(name)
                        && Modifier.isStatic(method.getModifiers())
                        && List.of(method.getParameterTypes()).equals(List.of(source)))
                .findFirst()
                .<Function<byte[], Object>>map(method -> bytes -> invoke(method, null, open.apply(bytes)))
                .orElse(null);
    }

    private void put(String name, Form form) {
        if (byName.put(name, form) != null) {
            throw new IllegalStateException("two forms are named " + name);
        }
    }

    private static String titleOf(Class<?> type) {
        return type.getName().replace("io.surety.", "").replace('$', '.');
    }

    private static Object invoke(java.lang.reflect.Method method, @Nullable Object target, Object... arguments) {
        try {
            method.setAccessible(true);
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            throw new IllegalArgumentException(e.getCause());
        } catch (IllegalAccessException e) {
            throw new LinkageError("cannot call " + method, e);
        }
    }
}
