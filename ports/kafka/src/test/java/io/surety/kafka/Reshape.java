package io.surety.kafka;

import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.transforms.ReplaceField;

/** A transform that is not Connect's own, so that the sink cannot go by its settings. */
public final class Reshape extends ReplaceField.Value<SinkRecord> {}
