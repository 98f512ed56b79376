/** Who may do what: certificates, tokens and the files that hold them. */
package io.surety.server.access;
