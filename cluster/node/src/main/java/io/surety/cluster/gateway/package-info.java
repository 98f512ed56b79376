/** Serves clients' requests. */
package io.surety.cluster.gateway;
