/** Planned queries: records with value equality that survive JSON. Start at QueryPlan. */
package io.surety.query.plan;
