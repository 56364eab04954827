package carpool

/** The Spark side of Carpool: planning jobs into stages, and running them on a pod. */
package object spark
