# Terraform could not set lifecycle rules

Script: `compatibility/terraform-lifecycle-never-converges`. An independent test of `fbce5825` found it.

The provider waits until a read returns `x-amz-transition-default-minimum-object-size`, which the gateway omitted. Both responses now have S3's default. Transitions are refused, so no other value is stored.

Test: `TestLifecycleRulesReturnAsSent`.
