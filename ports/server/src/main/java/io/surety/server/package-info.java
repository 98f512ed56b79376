/** Listens for clients on behalf of a node. */
package io.surety.server;
