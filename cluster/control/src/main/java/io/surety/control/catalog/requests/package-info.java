/** Carries out users' and operators' requests, each at most once. */
package io.surety.control.catalog.requests;
