/** Compiles manifests: reads them, binds their SQL, and lowers it to plans. */
package io.surety.sql;
