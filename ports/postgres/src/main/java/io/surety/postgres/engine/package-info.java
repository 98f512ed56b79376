/** Answers SQL over results, with DuckDB. */
package io.surety.postgres.engine;
