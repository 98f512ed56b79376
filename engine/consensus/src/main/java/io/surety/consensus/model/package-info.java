/** The values that replicas store and exchange, and their bytes. */
package io.surety.consensus.model;
