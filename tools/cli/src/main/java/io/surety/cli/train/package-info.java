/** Making the JVM's ahead-of-time cache, with which nodes start sooner. */
package io.surety.cli.train;
