/** The building blocks of every binary format. */
package io.surety.protocol.bytes;
