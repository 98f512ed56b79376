/** The platform on a real machine: threads, files and TCP connections. */
package io.surety.platform.host;
