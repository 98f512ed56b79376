/** What a node keeps on disk for its groups. */
package io.surety.consensus.store;
