/** What requests of every protocol share: a memory budget, and the way that failures are reported. */
package io.surety.server.request;
