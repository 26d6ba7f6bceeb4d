// Package structure checks the dependencies between the packages of this module.
package structure
