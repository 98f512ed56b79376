/** The surety command, with one class for each subcommand. */
package io.surety.cli;
