/** What an operator is, and the operators that vertices can name. Start at Operator. */
package io.surety.operators.graph;
