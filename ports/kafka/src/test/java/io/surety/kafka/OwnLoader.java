package io.surety.kafka;

import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.json.JsonConverter;

/** A converter that is not Connect's own. Like many, it needs its own class loader as the thread's. */
public final class OwnLoader extends JsonConverter {
    @Override
    public SchemaAndValue toConnectData(String topic, byte[] value) {
        if (!getClass().getClassLoader().equals(Thread.currentThread().getContextClassLoader())) {
            throw new IllegalStateException("the thread has another plugin's class loader");
        }
        return super.toConnectData(topic, value);
    }
}
