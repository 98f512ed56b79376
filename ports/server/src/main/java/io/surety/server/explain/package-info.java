/** What a dry run says about each task: its plan, what it shares, its state and its fallbacks. */
package io.surety.server.explain;
