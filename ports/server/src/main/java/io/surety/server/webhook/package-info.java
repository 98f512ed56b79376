/** Sends tasks' changes to the receivers of webhooks. */
package io.surety.server.webhook;
