/** The query process, and its conversations with clients. */
package io.surety.postgres.session;
