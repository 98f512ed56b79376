/** The node's side: the port, logins, and the query process's life. */
package io.surety.postgres.node;
