/** Key ids, and readings that carry them in place of keys. Senders and partitions share these. */
package io.surety.protocol.keys;
