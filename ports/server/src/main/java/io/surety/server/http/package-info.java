/** The HTTP interface. */
package io.surety.server.http;
