package s3test

import "testing"

func TestRcloneUploadsWithPresignedRequests(t *testing.T) {
	program, bucket := findProgram(t, "rclone"), createBucket(t)
	directory, _ := createFiles(t)
	runProgram(t, program, "sync", "--s3-use-presigned-request", "--retries", "1", "--low-level-retries", "1", directory, ":s3:"+bucket)
	runProgram(t, program, "check", "--download", directory, ":s3:"+bucket)
}
