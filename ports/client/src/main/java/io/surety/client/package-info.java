/** Sends readings to a cluster and follows its results, through node failures. Start at {@link SuretyClient}. */
package io.surety.client;
