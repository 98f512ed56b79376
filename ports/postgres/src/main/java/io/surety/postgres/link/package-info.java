/** How the query process reads a node's results. */
package io.surety.postgres.link;
