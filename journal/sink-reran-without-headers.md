# The sink converted a record again without its headers

**Found by** an independent test of the Kafka sink, with an Avro converter that keeps its schema's id in a header.

**How it showed.** A default was still saved for a null. And 2,000 good records made 2,000 requests to the registry for unknown schemas, which was new.

**Cause.** To see what a transform does to a null, the sink converts the record's bytes again. It gave the converter no headers, so that failed, and a failed trial counted as harmless.

**Fix.** Both converters get the headers that Kafka has.

**Tests.** `RerunTest`. Both of the finder's scripts failed before, and pass now.

**Open.** The same test found that after eight ignored fields which do not fit their types, a wrapped value is saved, since the trials run out. That has no marked test. A trial that fails for another reason still counts as harmless.
