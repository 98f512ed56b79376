/** The messages and values of PostgreSQL's protocol. */
package io.surety.postgres.wire;
