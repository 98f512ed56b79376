/** How commands call a cluster's HTTP interface. */
package io.surety.cli.http;
