# The sink converted a record again without its headers

**Found by** an independent test of the Kafka sink, with an Avro converter that keeps its schema's id in a header.

**How it showed.** A default was still saved for a null. And 2,000 good records made 2,000 requests to the registry for unknown schemas, which was new.

**Cause.** To see what a transform does to a null, the sink converts the record's bytes again. It gave the converter no headers, so that failed, and a failed trial counted as harmless.

**Fix.** Both converters get the headers that Kafka has.

**Tests.** `RerunTest`. Both of the finder's scripts failed before, and pass now.

`RerunTest` was later seen to fail with the headers taken out. The same independent test found that the trials could run out, and that a failed one counted as harmless. [Both have their own page](sink-trials-ran-out.md).
