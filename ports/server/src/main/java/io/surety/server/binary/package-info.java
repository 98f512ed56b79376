/** The node's end of the binary protocol. */
package io.surety.server.binary;
