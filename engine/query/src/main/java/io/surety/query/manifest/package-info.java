/** Streams, tasks and contracts that have been checked. */
package io.surety.query.manifest;
