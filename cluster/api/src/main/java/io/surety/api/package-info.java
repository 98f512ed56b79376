/** What a node offers to the servers in front of it. */
package io.surety.api;
