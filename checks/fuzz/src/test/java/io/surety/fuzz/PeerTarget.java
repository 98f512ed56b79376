package io.surety.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import io.surety.api.FileSizes;
import io.surety.consensus.model.Entry;
import io.surety.consensus.model.Message;
import io.surety.consensus.replica.Mail;
import io.surety.ingest.EntryReader;
import io.surety.mesh.Codec;
import io.surety.mesh.Envelope;
import io.surety.mesh.Messenger;
import io.surety.mesh.Method;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Messages between nodes, starting from those that a cluster really sends. Nodes trust each other, so a well-formed lie
 * may do harm: a running node is given only messages that are cut short, or damaged in their envelope.
 */
final class PeerTarget {
    private static final int SAMPLES_EACH = 6;
    private static final int MAX_ENVELOPE_BYTES = 64;
    private static final int ENVELOPE_BYTES = 16;

    private record Sent(String address, byte[] bytes) {}

    private PeerTarget() {}

    static Target decoders() {
        List<byte[]> messages = new ArrayList<>();
        var _ = Specimen.eventful(FileSizes.DEFAULT, (_, message) -> messages.add(message));
        List<String> texts = messages.stream()
                .map(message -> new String(message, ISO_8859_1))
                .toList();
        Decoders decoders = new Decoders(MalformedBytesException.class);
        for (Method<?, ?> method : methods()) {
            addCalls(decoders, method, texts);
        }
        List<byte[]> mail = messages.stream().flatMap(PeerTarget::mailIn).toList();
        List<byte[]> entries = varied(
                mail.stream()
                        .flatMap(envelope -> Mail.open(new ByteReader(envelope)).letters().stream())
                        .filter(letter -> letter.group().startsWith("partition"))
                        .flatMap(letter -> letter.message() instanceof Message.Append append
                                ? append.entries().stream()
                                : Stream.empty())
                        .flatMap(PeerTarget::commandIn),
                100);
        assertThat(entries).isNotEmpty();
        return decoders.add(varied(mail.stream(), 200), bytes -> Mail.open(new ByteReader(bytes)))
                .add(entries, EntryReader::read);
    }

    static Target node() {
        List<Sent> sent = new ArrayList<>();
        Specimen specimen = new Specimen(FileSizes.DEFAULT, (address, message) -> sent.add(new Sent(address, message)));
        // An input is a message's number, a length to cut it to, and bytes to put over its start.
        return new Decoders(MalformedBytesException.class)
                .add(
                        IntStream.range(0, sent.size())
                                .mapToObj(number -> new ByteWriter()
                                        .putVarint(number)
                                        .putVarint(ENVELOPE_BYTES + number % 61)
                                        .toBytes())
                                .toList(),
                        input -> {
                            ByteReader in = new ByteReader(input);
                            Sent original = sent.get(Math.floorMod(in.getVarint(), sent.size()));
                            byte[] forged = Arrays.copyOf(
                                    original.bytes(), Math.floorMod(in.getVarint(), original.bytes().length));
                            byte[] start = in.getRaw(Math.min(in.remaining(), Math.min(forged.length, ENVELOPE_BYTES)));
                            System.arraycopy(start, 0, forged, 0, start.length);
                            specimen.simulation.network().forge(original.address(), forged);
                            specimen.simulation.runFor(1);
                            specimen.simulation.requireNoHalt();
                        });
    }

    /** A request's body follows its method's name, which follows its id. A reply's follows that id and a flag. */
    private static void addCalls(Decoders decoders, Method<?, ?> method, List<String> messages) {
        String name = (char) method.name().length() + method.name();
        List<String> calls =
                messages.stream().filter(message -> isCall(message, name)).toList();
        Stream<byte[]> requests = calls.stream().map(call -> after(call, name));
        Stream<byte[]> replies = calls.stream()
                .skip(Math.max(0, calls.size() - 30))
                .map(call -> call.substring(call.indexOf(name) - Long.BYTES, call.indexOf(name)) + (char) 1)
                .flatMap(id -> messages.stream()
                        .filter(message -> message.contains(id))
                        .map(reply -> after(reply, id)));
        add(decoders, method.request(), requests);
        add(decoders, method.reply(), replies);
    }

    private static boolean isCall(String message, String name) {
        int at = message.indexOf(name);
        return message.charAt(1) == Messenger.Kind.REQUEST.ordinal() && at > 0 && at < MAX_ENVELOPE_BYTES;
    }

    /** The search also finds what is no such body. Zeros stand in for a call that this cluster never made. */
    private static void add(Decoders decoders, Codec<?> codec, Stream<byte[]> found) {
        Stream<byte[]> valid = Stream.concat(found, Stream.of(new byte[24])).filter(bytes -> decodes(codec, bytes));
        decoders.add(varied(valid, SAMPLES_EACH), codec::decode);
    }

    private static boolean decodes(Codec<?> codec, byte[] bytes) {
        try {
            codec.decode(bytes);
            return true;
        } catch (MalformedBytesException _) {
            return false;
        }
    }

    private static byte[] after(String message, String mark) {
        return message.substring(message.indexOf(mark) + mark.length()).getBytes(ISO_8859_1);
    }

    private static Stream<byte[]> mailIn(byte[] message) {
        ByteReader in = new ByteReader(message, 1, message.length - 1);
        return Envelope.read(in).kind() == Messenger.Kind.CONSENSUS
                ? Stream.of(in.getRaw(in.remaining()))
                : Stream.empty();
    }

    private static Stream<byte[]> commandIn(Entry entry) {
        return entry.content() instanceof Entry.Command command ? Stream.of(command.bytes()) : Stream.empty();
    }

    /** One of each length, the longest first. */
    private static List<byte[]> varied(Stream<byte[]> all, int limit) {
        Map<Integer, byte[]> byLength = new TreeMap<>(Comparator.reverseOrder());
        all.forEach(bytes -> byLength.putIfAbsent(bytes.length, bytes));
        return byLength.values().stream().limit(limit).toList();
    }

    /** Found in the code, so that a new call is fuzzed without being listed. */
    private static List<Method<?, ?>> methods() {
        return new ClassFileImporter()
                .importPackages("io.surety").stream()
                        .flatMap(type -> type.getFields().stream())
                        .filter(field -> field.getRawType().isEquivalentTo(Method.class)
                                && field.getModifiers().contains(JavaModifier.STATIC))
                        .<Method<?, ?>>map(field -> valueOf(field.reflect()))
                        .sorted(Comparator.comparing(Method::name))
                        .toList();
    }

    private static Method<?, ?> valueOf(Field field) {
        try {
            field.setAccessible(true);
            return (Method<?, ?>) field.get(null);
        } catch (IllegalAccessException e) {
            throw new LinkageError(field.toString(), e);
        }
    }
}
