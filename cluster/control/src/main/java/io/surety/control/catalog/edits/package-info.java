/** Changes to streams, tasks and webhooks, as pure functions of a draft. */
package io.surety.control.catalog.edits;
