/** Serves clients' requests and subscriptions. */
package io.surety.cluster.gateway;
