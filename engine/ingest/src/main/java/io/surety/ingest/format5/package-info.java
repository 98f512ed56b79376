/**
 * The rule by which every replica decided holds as it applied entries, up to format 5. It serves only to replay those to the
 * verdicts that they gave, so nothing that it does may change. {@code StoredLogTest} guards that.
 */
package io.surety.ingest.format5;
