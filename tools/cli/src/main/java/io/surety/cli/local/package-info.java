/** A cluster of node processes on this machine. */
package io.surety.cli.local;
