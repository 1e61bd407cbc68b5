# The container image could not reach an HTTPS webhook or import source

Script: `compatibility/image-has-no-root-certificates`. An independent test of `fbce5825` found it.

The last stage starts from `scratch`, and had no root certificates. It now copies those of the build stage. Neither the script nor the test builds the image.

Test: `TestImageHasRootCertificates`.
