package io.surety.mesh;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.surety.protocol.Verdicts;
import io.surety.protocol.bytes.MalformedBytesException;
import java.lang.reflect.Type;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.dataformat.smile.SmileMapper;
import tools.jackson.dataformat.smile.SmileWriteFeature;

/**
 * The encoding of every request and reply between nodes: Smile, a binary JSON. Fields and enum constants go by name, so
 * a release may add a nullable field and still talk to the one before. A bare {@code byte[]} goes as it is.
 */
public final class Wire<T> {
    private static final ObjectMapper MAPPER = SmileMapper.builder()
            .disable(SmileWriteFeature.ENCODE_BINARY_AS_7BIT)
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .changeDefaultVisibility(visible -> visible.withIsGetterVisibility(JsonAutoDetect.Visibility.NONE))
            .annotationIntrospector(new RequiredFields())
            .addModule(new SimpleModule()
                    .addSerializer(Verdicts.class, new VerdictsWriter())
                    .addDeserializer(Verdicts.class, new VerdictsReader()))
            .build();

    private final Type type;
    // Made at once, so that a failover never waits for reflection.
    private final ObjectWriter writer;
    private final ObjectReader reader;

    Wire(Type type) {
        this.type = type;
        this.writer = MAPPER.writerFor(MAPPER.constructType(type));
        this.reader = MAPPER.readerFor(MAPPER.constructType(type));
    }

    public byte[] encode(T value) {
        return value instanceof byte[] bytes ? bytes : writer.writeValueAsBytes(value);
    }

    @SuppressWarnings("unchecked") // The type has been compared.
    public T decode(byte[] bytes) {
        if (reader.getValueType().hasRawClass(byte[].class)) {
            return (T) bytes;
        }
        try {
            return Optional.<T>ofNullable(reader.readValue(bytes))
                    .orElseThrow(() -> new MalformedBytesException("null is no " + type.getTypeName()));
        } catch (JacksonException e) {
            throw new MalformedBytesException("not a " + type.getTypeName() + ": " + e.getOriginalMessage());
        }
    }

    /** A record's field must be present unless it is marked as nullable. */
    private static final class RequiredFields extends JacksonAnnotationIntrospector {
        @Override
        public JsonSetter.Value findSetterInfo(MapperConfig<?> config, Annotated member) {
            return member instanceof AnnotatedParameter parameter
                            && parameter.getDeclaringClass().isRecord()
                            && !parameter
                                    .getDeclaringClass()
                                    .getRecordComponents()[parameter.getIndex()]
                                    .getAnnotatedType()
                                    .isAnnotationPresent(Nullable.class)
                    ? JsonSetter.Value.forValueNulls(Nulls.FAIL)
                    : super.findSetterInfo(config, member);
        }
    }

    private static final class VerdictsWriter extends ValueSerializer<Verdicts> {
        @Override
        public void serialize(Verdicts verdicts, JsonGenerator out, SerializationContext context) {
            out.writeBinary(verdicts.encode());
        }
    }

    private static final class VerdictsReader extends ValueDeserializer<Verdicts> {
        @Override
        public Verdicts deserialize(JsonParser in, DeserializationContext context) {
            return Verdicts.decode(in.getBinaryValue());
        }
    }
}
