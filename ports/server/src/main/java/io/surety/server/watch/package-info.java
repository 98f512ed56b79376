/** What a node tells those on call: its metrics, and log lines that name causes. */
package io.surety.server.watch;
