/** Reads, checks and writes a manifest's fields. */
package io.surety.sql.manifest;
