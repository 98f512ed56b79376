/** The binary protocol between senders and nodes. */
package io.surety.protocol.wire;
