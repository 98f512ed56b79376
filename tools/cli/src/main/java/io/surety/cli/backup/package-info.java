/** Runs backups and restores over HTTP. */
package io.surety.cli.backup;
